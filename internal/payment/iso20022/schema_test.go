package iso20022

import (
	"bytes"
	"encoding/xml"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/prerequisite"
	"marlowe.example/marrow/internal/testing/testnet"
)

// requireValidMessages validates messages against the schema called name. Without that schema, it checks their syntax and skips t.
func requireValidMessages(t *testing.T, name string, messages ...string) {
	t.Helper()
	schemaPath := filepath.Join(os.Getenv("MARROW_VECTORS_DIR"), "iso20022", "xsd", name+".xsd")
	if _, err := os.Stat(schemaPath); err != nil {
		for _, message := range messages {
			if err := xml.Unmarshal([]byte(message), new(struct{})); err != nil {
				t.Fatalf("%v: %.2000s", err, message)
			}
		}
		prerequisite.Skipf(t, "MARROW_VECTORS_DIR has no schema of %s", name)
	}
	arguments, directory := []string{"--noout", "--nonet", "--schema", schemaPath}, t.TempDir()
	for index, message := range messages {
		path := filepath.Join(directory, strconv.Itoa(index))
		testnet.Must(0, os.WriteFile(path, []byte(message), 0o600))
		arguments = append(arguments, path)
	}
	if output, err := exec.CommandContext(t.Context(), "xmllint", arguments...).CombinedOutput(); err != nil {
		t.Errorf("xmllint: %v\n%.2000s", err, regexp.MustCompile(`.* validates\n`).ReplaceAll(output, nil))
	}
}

func captureMessage(write func(io.Writer) error) string {
	var message bytes.Buffer
	testnet.Must(0, write(&message))
	return message.String()
}

// listTexts returns the texts of the elements whose names match namePattern, joined by spaces.
func listTexts(message, namePattern string) string {
	var texts []string
	for _, match := range regexp.MustCompile(`<(?:`+namePattern+`)(?: [^>]*)?>([^<]+)</`).FindAllStringSubmatch(message, -1) {
		texts = append(texts, match[1])
	}
	return strings.Join(texts, " ")
}

func readInstantPayment() string {
	return string(testnet.Must(os.ReadFile("testdata/instant-payment.xml")))
}

func parsePayment(text string) (message *Message, payment *Payment, err error) {
	message, err = Parse([]byte(text), func(visited *Payment) { payment = visited })
	return message, payment, err
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}
