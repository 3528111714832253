# One damaged copy gave a model the wrong runtime for good

**Found by** a model-run check of durability on 0.5.0. One of three stores returned zeros during the approval. The model never loaded, even after the repair.

**Cause.** A store inspected its own copy without verifying it.

**Fix.** `VerifiedSource` checks each chunk that an inspection reads. A mismatch marks the copy as damaged, and another store's copy decides. Without an intact one, the change fails.

**Cost.** An inspection hashes the chunks that it reads, at least 128 KiB of a larger file.

**Test.** `StoreGroupTest.silentlyDamagedCopyDoesNotDecideTheFormat`.
