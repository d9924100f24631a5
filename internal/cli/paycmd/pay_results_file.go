package paycmd

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/payment"
	"marlowe.example/marrow/internal/payment/iso20022"
	"marlowe.example/marrow/internal/payment/run"
)

// selectResultsFile returns the file at --results, or by default beside the payment file.
func (f *payFlags) selectResultsFile(isMessage bool) app.OutputFile {
	suffix, marker := ".results.csv", strings.Join(run.ResultColumns, ",")
	if isMessage {
		suffix, marker = ".results.xml", iso20022.StatusReportMarker
	}
	defaultPath := strings.TrimSuffix(f.path, filepath.Ext(f.path)) + suffix
	return app.OutputFile{Flag: "--results", Path: cmp.Or(f.resultsPath, defaultPath), Marker: marker}
}

// archiveEarlierResults moves the results of an earlier run, which would pass for those of the payment file if
// this run ended without any. Only the answer to the very same message stays, which ends with the returned comment.
func (f *payFlags) archiveEarlierResults() (inputComment string, err error) {
	isCSV, inputComment := inspectPaymentFile(f.path)
	isMessage, isExplicit := inputComment != "", f.resultsPath != ""
	csvResults, report := f.selectResultsFile(false), f.selectResultsFile(true)
	if isSameFile(f.path, f.resultsPath) {
		return inputComment, nil
	}
	// The name of an unreadable or empty file is all that shows its format.
	hasXMLName := strings.EqualFold(filepath.Ext(f.path), ".xml")
	if isExplicit || isCSV || (!isMessage && !hasXMLName) {
		err = csvResults.MoveToPrevious()
	}
	if (isExplicit || hasXMLName || !isCSV) && (!isMessage || !hasFileSuffix(report.Path, inputComment)) {
		err = errors.Join(err, report.MoveToPrevious())
	}
	return inputComment, err
}

// inspectPaymentFile returns zero values unless path is a regular file with content, which can be read twice.
// messageComment is an XML comment with the digest of a message.
func inspectPaymentFile(path string) (isTable bool, messageComment string) {
	if info, err := os.Stat(path); path == "-" || err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return false, ""
	}
	file, err := os.Open(path)
	if err != nil {
		return false, ""
	}
	defer file.Close()
	digest := sha256.New()
	if !payment.IsMessage(io.TeeReader(file, digest)) {
		return true, ""
	}
	if _, err := io.Copy(digest, file); err != nil {
		return false, ""
	}
	return false, fmt.Sprintf("<!-- SHA-256 of the answered file: %x -->\n", digest.Sum(nil))
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// hasFileSuffix reports whether path is a regular file that ends with suffix.
func hasFileSuffix(path, suffix string) bool {
	info, err := os.Stat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	tail := make([]byte, len(suffix))
	_, err = file.ReadAt(tail, info.Size()-int64(len(suffix)))
	return err == nil && bytes.Equal(tail, []byte(suffix))
}

// writeResultsFile replaces the results of earlier runs.
func (r *paymentRun) writeResultsFile() error {
	if err := r.results.Write(func(output io.Writer) error {
		if err := r.WriteResults(output); err != nil || r.Message == nil {
			return err
		}
		_, err := io.WriteString(output, r.inputComment)
		return err
	}); err != nil {
		return err
	}
	if previous := r.results.LocatePrevious(); previous.HasMarker() {
		_ = os.Remove(previous.Path) // The results are complete without this.
	}
	return nil
}
