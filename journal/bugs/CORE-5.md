# CORE-5: servers that all returned at new addresses never resumed

**Found by** a model tester.

**How it showed.** Three whole servers restarted at new addresses, with `--join` naming them. Each waited for the other two for ever.

**Cause.** `--join` was looked up once, and the stored result was used ever after.

**Fix.** The `seeds` file is gone. A server asks its `--join` URLs in the background whenever it is not a voter in touch with its cluster, and
opens its own API without waiting for them.

**Test.** `servers_that_all_return_at_new_peer_addresses_find_each_other`, which fails against c88506b. The script passes.

**Cost.** A new server needs `--join` until it has met its cluster once.
