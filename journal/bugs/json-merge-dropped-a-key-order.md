# A JSON merge dropped one side's key order

**Found by** a model that read the code. Under a `json` rule, one run swapped the keys `a` and `b` of an object, and another `c` and `d`. The result had only upstream's swap (G8).

**Cause.** `mergeKeyOrder` took the whole order from one side.

**Fix.** Each pair of keys that a side reversed is reversed in the result.

**Second fix.** An independent tester (a model) found that the first left an added key at its index: `abcde` merged from `eabcd` and `acbxde` gave `eacxbd`.
Either side's added key now keeps its number of preceding keys only as far as it stays between its two neighbors. If the other side reversed those, it goes before its successor.
Always putting it before its successor would give `bacexd` for `abced` and `bacxde`, although `bacxed` has every pair of both.

**Not covered.** The reversed pairs can form a cycle with those that both sides kept, as when `abc` becomes `bac` and `acb`. No order then has them all, and the result has some.
A conflict there would refuse most merges of programs that write a hash table in random order.

**Cost.** One sort of the object's keys, if both sides reordered them.

**Tests.** `TestMergeJSON` and `TestMergeJSONKeepsThePositionOfAnAddedKey` in `internal/executor/textmerge`.
