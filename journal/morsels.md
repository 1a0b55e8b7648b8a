# Tasks of many morsels

## Question for separate machines

On one machine, requests and commits are cheap, and all workers are equally fast. Do tasks of many morsels remove the idle time and the input waits
on machines of unequal speed with a slow network, and what do faults then cost? Eighteen machines show that.
