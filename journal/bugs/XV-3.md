# XV-3: a container got past the filter on socket families

**Found by** a model tester, at 5d7a47e3.

**How it showed.** `socketpair`, and the 32-bit `socketcall` from a 64-bit program, reached the kernel with any family.

**Cause.** Both were allowed whole. `socketcall` has its arguments in memory, which no filter can read.

**Fix.** `socketpair` has the rule of `socket`. A second filter, which runc inherits for a start and for `exec`, refuses the two forms of `socketcall` that make sockets. Its other forms, and the direct 32-bit calls, still work.
That rule is not in runc's filter, since libseccomp adds a `socketcall` rule for each rule on `socket`.

**Tests.** `confinement::a_container_makes_no_socket_through_the_call_that_hides_its_family`, and two more calls in the test before it.

**Cost.** A 32-bit x86 program that makes its sockets with `socketcall`, as with glibc or Go, has no network in a container. It must run without an image.
To keep those working, a supervisor would have to make each socket for the program, with its credentials. Letting the call go on after a look at its arguments is not safe, since another thread can change them.
