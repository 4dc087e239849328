//! Cgroups, process controls, traffic shaping and kernel counters.
