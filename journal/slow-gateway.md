# A gateway that is short of CPU time

At 4,000 workers, one gateway of 40 whose host withheld most of its CPU moved the receipt p99 from 66 to 137 ms
([real-machines.md](real-machines.md)). It stayed ready, and so kept its share of the receipts.
