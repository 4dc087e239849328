K24 is told under [PRO-14](PRO-14.md).
