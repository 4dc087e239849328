# LOP-1: without root, part of an `exec` command outlived its task

**Found by** a model tester.

**How it showed.** `timeout` in a script went on writing to the volume after `stop --wait`, beside the next replica.

**Cause.** The helper killed only the command's process group. Without cgroups nothing else knows the command's session.

**Later.** [Release 0.6.0 changed the mechanism](../whose-process.md).
