# No backup over 1 MiB could go to Google Cloud Storage

**Found** by a model that read the library. It was shown with a stand-in transport, and never against the service.

**Cause.** For Google's endpoint, minio-go sends every file in one request, and refuses one of unknown size with an MD5 sum. `setup` and a small trial worked.

**Fix.** The parts go through the library's lower layer, for every server alike. A file of under 16 MiB now takes one request.

**Leads of buckets that were left,** all from reading or from the same tester's runs:

- `setup` takes a bucket with versioning. Backblaze B2 cannot turn that off, so a refusal would leave its users with no backups at all. The manual says to turn it off.
- MinIO lists unfinished uploads only by their whole name, so its own expiry must remove them.
- A proxy's 404 for `authority.age` passes for a missing file, and a restore then uses the older authority in the backup.
- A failure to remove old backups is logged, and raises no alert.

**Test.** `ops/backup/place`: `TestFilesOfAnySizeGoToGoogleCloudStorage`.
