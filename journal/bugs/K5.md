K5 is the same bug as [UPG-3](UPG-3.md).
