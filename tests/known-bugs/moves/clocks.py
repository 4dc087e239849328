"""Adds wall clocks of their own to steady.py's nodes. It needs `cc`."""

import os
import struct
import subprocess
import time

import lib
import steady
from lib import until

PRELOAD = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long long *by;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void init(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    const char *path = getenv("CLOCK_FILE");
    int fd = path ? open(path, O_RDONLY | O_CLOEXEC) : -1;
    if (fd >= 0) { by = mmap(0, 8, PROT_READ, MAP_SHARED, fd, 0); close(fd); }
}
int clock_gettime(clockid_t id, struct timespec *t) {
    if (!real) init();
    int r = real(id, t);
    if (!r && by && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) {
        long long n = t->tv_sec * 1000000000LL + t->tv_nsec + *by;
        t->tv_sec = n / 1000000000LL; t->tv_nsec = n % 1000000000LL;
    }
    return r;
}
"""


class Cluster(steady.Cluster):
    def clock(self, name, seconds):
        """Sets that node's wall clock this far from the machine's, at once. Gives the variables for a process on that node."""
        so, file = self.root / "clock.so", self.root / f"{name}.clock"
        if not so.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-o", so, "-", "-ldl"], input=PRELOAD, text=True, check=True)
        fd = os.open(file, os.O_WRONLY | os.O_CREAT, 0o644)
        os.pwrite(fd, struct.pack("q", int(seconds * 1e9)), 0)
        os.close(fd)
        self.envs.setdefault(name, {}).update(env := dict(LD_PRELOAD=str(so), CLOCK_FILE=str(file)))
        return env

    def leader(self):
        return until(lambda: self.get("/v1/cluster").get("leader"), 20, "a leader")

    def off_by(self, server):
        """How far that server's fleet time is from the true time."""
        got = self.get("/v1/fleet", via=server)
        return round(got["time"] - time.time(), 1) if got else None


def main(case, limit=400):
    lib.main(case, limit, Cluster)
