# LST-8: virtual hosts on one machine slow each other

**Found by** a model. The record does not say how.

**How it shows.** A breach throttles only the service's own host, so batch work on another goes on.

**State.** Open. No fix was tried, and it has no expected failure. It was not run again for this entry.
