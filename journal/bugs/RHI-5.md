# RHI-5: a host's endpoints never returned after a dead agent's late hello

[RHI-1](RHI-1.md) has its cause, fix and test.
