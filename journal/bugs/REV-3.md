# REV-3: `podman system prune` deleted the files of running tasks

This is [PUB-16](PUB-16.md).
