# EDGE-2: A stopped job missed its promise

A model found this by reading the code, and showed it on a `dev` cluster. It was never released.

A service answered every request in time and was then stopped, while another job went on calling it. `report` gave it `missed for callers`, with 42% good requests.
A stop followed by an `apply` did the same.

The servers still sent routers the stopped job's targets, so each request that found no replica was a miss. A stopped job now has no targets, like one that has not started.
Those requests still count as failed. The test is `callers::calls_to_a_stopped_job_are_held_to_no_promise`, in the planner.
