# LOP-4: root's teardown said that it had removed a host, and left its volumes

**Found by** a model tester.

**How it showed.** `agent-teardown --with-volumes` of a host without root exited with 0.

**Cause.** The default place of the volumes goes by the caller's user, so root looked in `/var/lib`.

**Later.** [Release 0.6.0 changed the mechanism](../missing-evidence-on-hosts.md).
