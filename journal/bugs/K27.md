K27 is the same bug as [CLI-18](CLI-18.md).
