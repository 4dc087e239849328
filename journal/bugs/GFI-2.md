# GFI-2: the fix of XCA-4 let another unreached variable through

**Found by** a model tester.

`DAY=${DAY} N=$(ls | wc -l) true` was taken for a lasting assignment, since statements were split inside the brackets. The fix also refused correct scripts (GFI-4), and missed others (GFI-9). It was undone before any release, so [XCA-4](XCA-4.md) is open.
