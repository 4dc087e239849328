K3's vanishing seconds have the cause and the fix of [K4](K4.md). Spans that an agent accepted in its last 3 s are still lost if it crashes.
