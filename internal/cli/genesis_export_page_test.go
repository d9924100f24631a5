package cli

import (
	"os"
	"regexp"
	"testing"

	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/internal/testing/testnet/testchain"
)

func TestExampleOfTheSuccessorPageExports(t *testing.T) {
	page := testnet.Must(os.ReadFile("../../docs/successor.md"))
	flags := regexp.MustCompile(`(?m)^marrow genesis export (.*)$`).FindSubmatch(page)[1]
	t.Chdir(t.TempDir())
	b := newHomeBuilder(testchain.New(testnet.New(testnet.Config{UseRealBLS: true})))
	b.StoreTransfer("kept")
	b.writeHome("node")
	if err := runExport(t, regexp.MustCompile(`--height \d+`).ReplaceAllString(string(flags), "--height 1")); err != nil {
		t.Error(err)
	}
}
