package iso20022

import (
	"bytes"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/testing/testnet"
	"marlowe.example/marrow/types"
)

func TestStatementIsValidForAnyDetails(t *testing.T) {
	directory := os.Getenv("MARROW_VECTORS_DIR")
	if directory == "" {
		t.Skip("MARROW_VECTORS_DIR is not set")
	}
	texts := []string{
		"", " ", "DE", "DE36210501700024690959", "BIRCDEFF", "529900T8BM49AURSDO55",
		"</Nm>&]]>", "\xff\x01\ufffe", "a\r\n",
		"00000000-0000-4000-8000-000000000001", "\x1f", strings.Repeat("a\x1f", 9), strings.Repeat("𐍈", 141),
	}
	entry := apitypes.Entry{
		AtBlock: apitypes.AtBlock{BlockTime: time.Unix(1, 0)}, Cursor: "1:0", Kind: types.EntryTransfer, ID: "a",
		From: types.Account{Member: "acme"}, To: types.Account{Member: "birch"}, Amount: "1", Details: "encrypted",
	}
	options := StatementOptions{Selector: types.SelectMember("birch"), Currency: "EUR", TimeZone: time.UTC}
	statement, random := testnet.Must(NewStatement(options)), rand.New(rand.NewPCG(1, 2))
	defer statement.Close()
	for range 1000 {
		var plaintext []byte
		for range random.IntN(100) {
			plaintext = append(plaintext, byte(1+random.IntN(90)))
			plaintext = append(plaintext, texts[random.IntN(len(texts))]+fieldTerminator...)
		}
		testnet.Must(0, statement.AddEntry(&entry, testnet.Must(DecodeDetails(plaintext)), ""))
	}
	var message bytes.Buffer
	testnet.Must(0, statement.WriteMessage(&message, Period{From: entry.BlockTime, To: entry.BlockTime}))
	schemaPath := filepath.Join(directory, "iso20022", "xsd", "camt.053.001.08.xsd")
	command := exec.CommandContext(t.Context(), "xmllint", "--noout", "--nonet", "--schema", schemaPath, "-")
	command.Stdin = &message
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("xmllint: %v\n%.2000s", err, output)
	}
}
