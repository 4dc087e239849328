The same bug as [HIS-1](HIS-1.md).
