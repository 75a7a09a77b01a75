# Where the time goes at full size

## The questions

Earlier runs on 300 machines recorded cores and percentiles, but not what the machines did with their time. One machine cannot show that, since its nodes share cores and a disk, and their packets cost almost nothing.

1. On 300 two-core machines, in five minutes of `halyard-burst`, how long do the start, the requests and the drain take, beside what the hardware needs?
2. Are the machines busy, is there a tail of slow ones, or do they wait for each other?
3. Which machines are last, and why?
