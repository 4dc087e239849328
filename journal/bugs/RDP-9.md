# RDP-9

The half second that the first fix for [LOAD-2](LOAD-2.md) left. A model tester found it too.
