K35 is discussed under [CORE-11](CORE-11.md).
