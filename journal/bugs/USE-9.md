USE-9 is the same bug as [USE-2](USE-2.md).
