# A JSON merge dropped one side's key order

**Found by** a model that read the code. Under a `json` rule, one run swapped the keys `a` and `b` of an object, and another `c` and `d`. The result had only upstream's swap (G8).

**Cause.** `mergeKeyOrder` took the whole order from one side.

**Fix.** Each pair of keys that a side reversed is reversed in the result.

**Not covered.** The reversed pairs can form a cycle with those that both sides kept, as when `abc` becomes `bac` and `acb`. No order then has them all, and the result has some.
A conflict there would refuse most merges of programs that write a hash table in random order.

**Cost.** One sort of the object's keys, if both sides reordered them.

**Test.** `TestMergeJSON` in `internal/executor/textmerge`.
