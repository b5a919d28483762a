package backuppb

// ExportHasHoles is a trailer of Backup.Export. It says that the snapshot lacks some records, which are damaged on every replica.
const ExportHasHoles = "reweave-has-holes"
