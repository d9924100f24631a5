package main

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"marlowe.example/marrow/internal/testing/prerequisite"
)

func TestDevnetGatewaysServeCurlAndTheExampleHub(t *testing.T) {
	w := newWorkspace(t)
	w.startDevnet(marrowPath, w.findBasePort(2), "--validators", "1")
	logPaths, err := filepath.Glob(w.resolvePath("devnet-*.log"))
	w.requireNoError(err)
	output := w.readFile(filepath.Base(logPaths[0]))
	match := regexp.MustCompile(`(?s)That of member1 is (\S+)\.\n\n  (curl (\S+)/v1/payments .*?'\n)`).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("the output has no curl command:\n%s", output)
	}
	payeeURL, curlCommand, payerURL := match[1], match[2], match[3]
	w.requireFields(w.decodeObject(w.runProgram(0, "sh", "-c", curlCommand).stdout), jsonObject{"status": "settled", "amount": "12.50"})

	hubPath, err := filepath.Abs(repositoryDirectory + "/examples/hub/hub.mjs")
	w.requireNoError(err)
	source, err := os.ReadFile(hubPath)
	w.requireNoError(err)
	if lineCount := strings.Count(string(source), "\n"); lineCount >= 100 {
		t.Errorf("the hub has %d lines, expected under 100", lineCount)
	}
	if _, err := exec.LookPath("node"); err != nil {
		prerequisite.Skipf(t, "node is not installed")
	}
	w.requireNoError(os.Mkdir(w.resolvePath("answers"), 0o700))
	w.requireSubstrings(w.runProgram(0, "node", hubPath, "marrow-devnet/gateway.token", payerURL, payeeURL, "answers").stdout,
		"member0/0 reconciled: -20.00, -100.00, 95.00", "member1/0 reconciled: 20.00, 100.00, -95.00")
	w.validateAnswers("answers", "camt.052.001.08 camt.053.001.08 camt.054.001.08 camt.056.001.08 pacs.002.001.10 pacs.004.001.10 pacs.008.001.08")
}

// validateAnswers checks each message in directory against its schema, if the vectors have that, and otherwise its syntax.
func (w *workspace) validateAnswers(directory, expectedNames string) {
	entries, err := os.ReadDir(w.resolvePath(directory))
	w.requireNoError(err)
	pathsByName, namePattern := map[string][]string{}, regexp.MustCompile(`xmlns="urn:iso:std:iso:20022:tech:xsd:([a-z0-9.]+)"`)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		name := namePattern.FindStringSubmatch(w.readFile(path))[1]
		pathsByName[name] = append(pathsByName[name], path)
	}
	w.requireEqual("the answers' names", strings.Join(slices.Sorted(maps.Keys(pathsByName)), " "), expectedNames)
	if os.Getenv("MARROW_VECTORS_DIR") == "" {
		prerequisite.Skipf(w, "MARROW_VECTORS_DIR is not set")
	}
	for name, paths := range pathsByName {
		arguments, schemaPath := []string{"--noout", "--nonet"}, filepath.Join(os.Getenv("MARROW_VECTORS_DIR"), "iso20022", "xsd", name+".xsd")
		if _, err := os.Stat(schemaPath); err == nil {
			arguments = append(arguments, "--schema", schemaPath)
		} else {
			w.Run(name, func(t *testing.T) { prerequisite.Skipf(t, "MARROW_VECTORS_DIR has no schema of %s", name) })
		}
		w.runProgram(0, "xmllint", append(arguments, paths...)...)
	}
}

func TestGatewayRefusesUnsafeFlags(t *testing.T) {
	w := newWorkspace(t)
	const required = "gateway --key member.key --genesis genesis.json "
	for flags, expected := range map[string]string{
		"--listen 127.0.0.1:1":                               "client-token-file",
		"--listen :1 --client-token-file token":              "needs --tls-certificate",
		"--listen 127.0.0.1:1 --client-ca ca.crt":            "needs --tls-certificate",
		"--listen 127.0.0.1:1 --client-token-file t --stale": "does not apply to a service",
	} {
		w.requireSubstrings(w.runMarrow(2, required+flags).stderr, expected)
	}
}
