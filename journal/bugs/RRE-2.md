# RRE-2: a host was given tasks for more than 4 s after its disk filled

## Found by

A model tester's checker, as a lead.

## How it showed

Grants came 4.1 and 4.2 s after the disk was full. The manual says 4 s.

## Cause

An agent with a full disk only stopped saying that it was at work. That counts after 3 s, the next digest is up to 1 s later, and its way to the leader comes on top.

## Fix

The agent says so as soon as it sees the disk, which it looks at twice a second. By that count the servers know within 1.5 s and the digest's way.

## Test

`full_disk::the_first_digest_after_the_agent_has_seen_a_full_disk_says_so`, seen to fail without the fix.

## Cost

A disk that is full for only a moment can now show its host as `blocked` for a second or two.
