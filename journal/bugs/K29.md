See [PRO-13](PRO-13.md).
