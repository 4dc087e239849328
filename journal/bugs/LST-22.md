# LST-22: the conversion of 0.3.0's data has not been timed at scale

**Found by** a model. The record does not say how.

**How it shows.** No fault has been seen. The API is down while the data is converted.

**State.** Open until it is timed. No fix was tried, and it has no expected failure. It was not run again for this entry.
