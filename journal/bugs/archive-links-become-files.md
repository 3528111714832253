# A link in an archive became a text file

Found by a model-run trial of real formats: a program returned the name `labels-v2.txt` as its label, with status 200.

**Cause.** `java.util.zip` does not expose an entry's mode, so a link was written as a file that held its target.

**Fix.** `ZipModes` reads the modes from the central directory. Links are created after all files, so nothing is written through one, and each is then resolved step by step, as the kernel would: a lexical check misses `..` after a link to a directory. A link needs no pin, because inotify reports its replacement, and reports an open through it for its target. Commons Compress was not used, because its entries would not fit the 32 MiB heap for the largest archive (an estimate).

Of the same kind: an empty device or pipe is refused instead of becoming a file, and a backslash in a Unix name is kept. A repeated key of `modelpool.json`, a repeated output, and surplus binary data in a response are errors.

**Test.** `ArchiveLinksTest` and `ProgramParametersTest` of the worker.
