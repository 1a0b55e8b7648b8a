# Refuted leads in Iceberg reads

**More than 8 equality delete files for one data file.** A split then leaves them out, and the worker finds them through `DeleteIndex`.
`DeleteFileTest.appliesMoreEqualityDeleteFilesThanASplitCarries` has 13 such files on two fields, and a newer data file that only the
last of them concerns. It passes on the code of release 0.2.0 too.
