K28 is discussed under [CORE-12](CORE-12.md).

**State.** Open, and not traced. The run needs separate machines, and was not repeated.
