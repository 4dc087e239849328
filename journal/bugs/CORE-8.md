# CORE-8. Routes ignored input that they did not take

**Found by** a model tester.

**How it showed.** `DELETE /v1/jobs/a?dry_run=true` stopped the job. `DELETE /v1/volumes/db` with `{"replica": 1}` deleted every replica's data.

**Cause.** Only a handler that read a query or a body looked at it.

**Fix.** The preflight refuses any parameter or body for a route whose row in the table declares none. An empty parameter, `{}` and `null`
still mean nothing.

**Test.** `every_route_refuses_a_parameter_or_a_field_that_it_does_not_declare` in `server/requests/arrival.rs` walks the OpenAPI document. It
fails with the released program.

**Cost.** A program that sent input which was ignored now gets 400, also from `/metrics` and `/v1/health`.
