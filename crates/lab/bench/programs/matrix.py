"""Prints one checksum for each unit of dense and streaming arithmetic."""

import sys

import numpy as np

square = (np.arange(900 * 900).reshape(900, 900) % 7).astype(np.float64)
source = np.arange(12_000_000, dtype=np.float64) % 11
for _ in range(int(sys.argv[1])):
    total = float((square @ square).sum())
    for step in range(12):
        total += float((source * step + source).sum())
    print(int(total), flush=True)
