# A new standby displaced its primary

**Found by** a tester (`new-standby-displaces-primary`). A backup that was restored before the primary's next signature resumed the primary's incarnation from their shared store.

**Cause.** A start could not tell a restored record from the original.

**Fix.** `marrow restore` writes `data/watermarks-restored`. The next start resumes neither incarnation of the record, and deletes that file once it has stored a new one.
The rollback marker could not serve: it stays until a registration, so each restart of a standby would draw a new ID.

**Cost.** A stopped validator that is moved by backup and restore registers again.

**Tests.** `TestNewStandbyDoesNotDisplaceItsPrimary` and `TestRestoredRecordResumesNoIncarnation`.
