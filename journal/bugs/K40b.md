# K40b: the containers' filter allows system calls that it does not know

**Found by** a model that read what the fix of [K40](K40.md) left.

**How it showed.** It has not been run. Calls that later kernels add are allowed, and so are sockets to the hypervisor.

**Fix.** The filter allows the calls in `container/allowed-calls.txt`, and four families of sockets. The list began as that of podman's default filter, without what needs a capability, and with the calls of later kernels that ordinary programs use.
Any other call fails with `ENOSYS`, on which C libraries try an older one. `EPERM` there broke containers on Docker when glibc began to use `clone3` and `faccessat2`.

**Cost.** A program that needs another call must run without an image. On 32-bit x86, `socketcall` hides the family from any filter.
