K28 is discussed under [CORE-12](CORE-12.md).
