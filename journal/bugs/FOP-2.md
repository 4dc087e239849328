# FOP-2: removing a server voids every rescue token (intended)

**Found by** a model tester.

**How it showed.** A rescue token from one server's folder was refused after `cluster remove` of another server, within its 15 minutes.

**Cause.** All servers sign rescue tokens with one key, which a removal replaces. The removed server's folder has the old key, and can sign a token with any expiry. Nothing tells its tokens from another server's, so all must go.

**Outcome.** This is intended, and the code is unchanged. The manual now says so, and says to print a new token.

**Test.** `a_removed_servers_folder_makes_no_rescue_token_and_a_members_does` in `server/revoked_before_a_restore.rs` shows that a member's new token works, and the removed server's does not.
