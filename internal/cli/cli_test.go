package cli

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestGenesisIsNeverTakenFromRemoteNode(t *testing.T) {
	// With a context that has ended, even a broken check opens no connection.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	a := &app{nodeURLs: []string{defaultNodeURL, "https://node.invalid"}}
	if err := a.callWithGenesis(ctx, nil); getExitCode(err) != ExitUsage || !strings.Contains(err.Error(), "--genesis") {
		t.Fatalf("error is %v, expected a usage error that names --genesis", err)
	}
}

func TestAuditOfConflictingHomesWritesVerifiableReport(t *testing.T) {
	t.Chdir(t.TempDir())
	fork, homes := forktest.New(testnet.Config{UseRealBLS: true}, forktest.Scenarios["across set changes"]), []string{"first", "second"}
	for index, side := range fork.Sides {
		testnet.Must(vfs.Clone(fork.FS, vfs.Default, side.Directory, getStoreDirectory(homes[index])))
	}
	genesisPath := filepath.Join(homes[0], home.GenesisFile)
	testnet.Must(0, writeGenesis(genesisPath, fork.Genesis))
	var output bytes.Buffer
	a := &app{printer: printer{stdout: &output, stderr: io.Discard}}
	for _, a.isJSON = range []bool{false, true} {
		output.Reset()
		command := a.newAuditCommand()
		command.SetContext(t.Context())
		if err := command.RunE(command, homes); err == nil || getExitCode(err) != ExitFailure || !strings.Contains(err.Error(), "validators [1 2]") {
			t.Fatalf("error is %v, expected the offenders 1 and 2", err)
		}
	}
	if !bytes.Equal(output.Bytes(), testnet.Must(os.ReadFile(defaultForkReportPath))) {
		t.Errorf("the JSON output differs from %s", defaultForkReportPath)
	}
	a.genesisPath = genesisPath
	command := a.newVerifyCommand()
	if err := command.RunE(command, []string{defaultForkReportPath}); err != nil {
		t.Error(err)
	}
}

func FuzzTransactionDocumentShowsSignedContent(f *testing.F) {
	network := testnet.New(testnet.Config{Stakes: []uint64{1000_00, 1000_00}})
	var seed bytes.Buffer
	testnet.Must(0, encodeJSON(&seed, testnet.Must(newTransactionDocument(network.Genesis, network.SignTransfer(0, 1, "a", 5, 1)))))
	f.Add(seed.Bytes())
	f.Add(bytes.Replace(seed.Bytes(), []byte(`"0.05"`), []byte(`"0.01"`), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		document, err := parseTransactionDocument(data)
		if err != nil || document.checkContent(network.Genesis) != nil {
			return
		}
		if signed := testnet.Must(newTransactionDocument(network.Genesis, document.Signed)); !reflect.DeepEqual(document.Transfers, signed.Transfers) {
			t.Fatalf("the document shows %+v, but %+v is signed", document.Transfers, signed.Transfers)
		}
	})
}
