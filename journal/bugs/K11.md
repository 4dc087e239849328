# K11: a version that fails every request inside TLS rolls out

## Found by

A model, while measuring. A model tester wrote its script.

## How it showed

An HTTPS service with no spans was given a version that answers only 500. The deploy succeeded.

## Cause

The status is encrypted. The two versions differ in nothing that the host can see but a few bytes of each reply's length.

## Fix

None. A sound version changes the length of its replies just as often, so failing a deploy on that would block ordinary ones. Refusing every deploy of such a service would too.
Its promise is `unmeasured`, its requests are `unread`, and its report is never `kept`.

Three places still spoke well of such a version. `status` and `capacity` called a rate proven, and no longer do while errors may be hidden. `apply --wait` said only "rolled out", and now adds that it is not known to be healthy.

## Test

`capacity::no_rate_is_called_proven_on_answers_that_cannot_be_read`, seen to fail without the change, and `ports::a_promise_whose_answers_cannot_be_read_is_neither_holding_nor_kept`.
`tests/known-bugs` keeps its script.
