# Raising `replicas` removed replicas

A model tester let a service grow from 1 to 6 replicas under traffic above its promised rate, and then applied `replicas = 2`. Four replicas went at once, and about 280 requests failed.
Any changed count was followed if it could serve the promised rate. Now only a lower one is, and added replicas otherwise wait for a calm spell. Test: `raising_replicas_in_a_surge_removes_none`.
