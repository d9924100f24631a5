package report

import (
	"errors"
	"path/filepath"

	"marlowe.example/marrow/internal/operator/devnet"
	"marlowe.example/marrow/internal/testing/lab/record"
)

// History is a recorded history with its report, to which the caller may add.
type History struct {
	*Report
	manifest *record.Manifest
	summary  *Summary
	timeline map[int]Figures
}

// ReadHistory summarizes the history that was just recorded in directory.
func ReadHistory(directory string) (h *History, err error) {
	h = new(History)
	if h.manifest, err = record.ReadManifest(directory); err != nil {
		return nil, err
	}
	if h.summary, h.timeline, err = Summarize(directory, Filter{}); err != nil {
		return nil, err
	}
	h.Report = NewReport(h.summary)
	h.Name, h.Directory = h.manifest.Name, directory
	h.Finality, err = readFinality(directory, h.manifest)
	return h, err
}

// WriteFiles adds summary.json, report.json and report.html to the history's directory.
func (h *History) WriteFiles() error {
	_ = h.Evaluate() // The files show the result.
	return errors.Join(
		devnet.WriteJSON(filepath.Join(h.Directory, "summary.json"), h.summary),
		devnet.WriteJSON(filepath.Join(h.Directory, "report.json"), h.Report),
		h.writePage(filepath.Join(h.Directory, "report.html")))
}
