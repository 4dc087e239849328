BOP-4 has the same cause and fix as [BOP-3](BOP-3.md).
