The same bug as [CHK-3](CHK-3.md).
