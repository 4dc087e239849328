# JNL-6: the simulator gives a harmful task 1,100 s more

**Found by** a model's review of the journal at 273a428.

**State.** Open, and not attempted. By [the manual](../../contributing/simulator.md), the raised limit stands, and the latest results are of 2,000 seeds of the default scenario. The 100,000 were not run again.
