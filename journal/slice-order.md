# An order of reading that ignores task boundaries

**Problem.** The scheduler groups morsels into tasks differently in each run, and each task writes one object. Consumers read by object, rotated by their own
index, and the planner divided large inputs by producer. Both would have let the grouping change the bits of an answer.

| Question | Option | Verdict |
|---|---|---|
| The order of a slice | By morsel, then partition | Not built. An object merges its morsels by partition, so each frame would have to name its morsel |
| | **By partition, then morsel** | Built. It is the concatenation of the objects' blocks. Each reader rotates its *requests* instead |
| A part of a large partition | A range of morsels | Not built. The planner needs each morsel's size in the partition, and one morsel may hold all of it |
| | Bytes; a frame goes to the part with its first byte | Rejected without a run. If each producer wrote one frame, equal parts start near the frames' starts, and get two frames or none |
| | **Bytes; a frame goes to the part with its midpoint** | Built. The node omits the blocks outside the part, and the reader skips frames by their headers |
| The memory for several partitions | Estimate it, and start again with fewer | Not built. A hot partition wastes a transfer for each halving |
| | **The slice carries its size** | Built. Only a slice above the reader's share asks the nodes for the partitions' sizes. The reader also checks that size at the end |

The planner now sees a stage's rows, its partitions' sizes and its morsel count. The count only keeps it from cutting a small stage into parts without a frame.

**Cost.** A part fetches whole blocks of up to 1 MiB at both of its ends. A task's adjacent parts share a fetch, but the pieces of a shared input do not.
In a stage of several partitions, each worker asks all nodes once for the offsets of a divided partition. Neither was measured.

**Test.** `TaskDivisionTest` runs nine statements on real workers under four divisions, with early ends, and compares every stage's plan and bytes. When a fetch
was made to sort its blocks by offset before object, eight of the nine failed.
