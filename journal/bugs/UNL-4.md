# UNL-4: `idempotent = ["POST /carts/:id"]` repeated `POST /carts/checkout`

**Found by** a model that read the manual and the code.

**How it showed.** Ten slow checkouts through a gateway ran twenty times.

**Cause.** A placeholder matched any text, in `idempotent` as in `spans`.

**Fix.** In `idempotent` and `exclude`, a placeholder with no expression matches only a number, a UUID, a ULID or 16 or more hexadecimal digits. `{name:[^/]+}` says any text. The first idea was to match what `routes` shows as `:id`, but that takes `2fa`, `3d-secure`, `@me` and `check%6Fut`. `include` keeps the wide meaning, where it only counts more.

**Test.** `filter::tests::a_plain_blank_that_excludes_takes_ids_and_never_a_word`.

**Cost.** A file whose placeholder stands for names or slugs changes once. Until then those requests are not hedged, or count against the promise.
