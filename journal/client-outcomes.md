# What a client may say about a write

**The problem.** The servers keep three outcomes apart: committed, refused and unknown. A client that retries can blur them.
If the first attempt times out and the second gets a 503, reporting "refused" is a lie when the first commits a moment later.

**The rule.** Once any attempt may have arrived unanswered, only a success settles the write. Everything else ends as unknown,
with the key to repeat it under. Only a failure to connect counts as not sent, and only a 503 in the API's own format counts as a
refusal: a proxy's 503 says nothing about the server behind it.

A 409 under the same key would also settle it, since admission's refusals are committed under their key. We do not rely on
that, because other 4xx answers (a token revoked between two attempts) come before the key is looked at, and telling them apart
would tie the client to the server's order of checks. The price is one more run of the command, with `--key`.

**What we got wrong.** The first version tried the servers in the order given. A frozen server still accepts connections, so
with one at the head of the list every command would wait out the 7 s time-out, and a plain "no room" from the next server would
come out as unknown. Sending the write to several servers at once would hide the delay but not the doubt. So a new client first
asks all servers for `/v1/health`, and starts with the first that knows a leader. It costs one round trip.

We also allowed 4 s for refusals, to outlast an election. But a server already waits 3 s for one, so a client on the minority side
asked twice and took 6.2 s to say no. The allowance is now below the server's own wait.
