# RFI-3: hung requests of an included route with a blank for a path vanished

**Found by** a model that retested the fix of [CON-4](CON-4.md).

**How it showed.** With `include = ["GET /files/<path:name>"]`, 50 of 500 requests hung. Tailbound had 0 of 450.

**Cause.** A blank fitted one part of a path.

**Fix.** The blanks that common routers use for several parts take as many as the path has to spare.

**Test.** `routes::a_blank_for_a_path_takes_several_parts`, seen to fail without the fix. The tester's script now has 50 of 500.

**Regular expressions.** `{name:.*}` still fitted one part. A blank whose expression is `.*` or `.+` now takes several.
The test is `a_blank_whose_regular_expression_takes_anything_takes_several_parts`, seen to fail without the fix. It costs one more scan of each blank that a request reaches.

**Left at first.** No other expression is evaluated, so `{name:.*\.png}` fits any one part. Widening it would let an `exclude` hide more than it names.

**The rest is fixed** with [others of its kind](../proxied-and-direct-calls.md). The test is `filter::a_blank_takes_what_its_own_expression_does_and_a_wide_one_takes_a_final_slash`.
