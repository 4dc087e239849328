UPG-2 is the same bug as [PUB-1](PUB-1.md).
