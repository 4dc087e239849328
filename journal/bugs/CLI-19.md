# CLI-19. A port named `ADMIN` was published

**Found by** a model tester.

**How it showed.** With `ports = { ADMIN = 0, HTTP = 0 }`, the admin port became the service's address.

**Cause.** The names of private ports, and `http`, were compared in lower case only.

**Fix.** Letter case is ignored.

**Test.** `the_letter_case_of_a_name_does_not_matter` in `lifecycle/src/address.rs`, which fails without the fix.

**Cost.** None.
