# CI-9: a restarted agent assumed that its tap opened in 100 ms

[CI-5](CI-5.md) has the same cause, and tells both.
