# CLI-3

The same bug as [HOST-4](HOST-4.md).
