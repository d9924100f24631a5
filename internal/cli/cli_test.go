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

	"marlowe.example/marrow/internal/cli/app"
	"marlowe.example/marrow/internal/cli/nodecmd"
	"marlowe.example/marrow/internal/cli/proofcmd"
	"marlowe.example/marrow/internal/cli/submit"
	"marlowe.example/marrow/internal/node/home"
	"marlowe.example/marrow/internal/replica/slashing/forkwatch/forktest"
	"marlowe.example/marrow/internal/testing/testnet"
)

func TestGenesisIsNeverTakenFromRemoteNode(t *testing.T) {
	// With a context that has ended, even a broken check opens no connection.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	a := &app.App{NodeURLs: []string{app.DefaultNodeURL, "https://node.invalid"}}
	if err := a.CallWithGenesis(ctx, nil); app.GetExitCode(err) != app.ExitUsage || !strings.Contains(err.Error(), "--genesis") {
		t.Fatalf("error is %v, expected a usage error that names --genesis", err)
	}
}

func TestAuditOfConflictingHomesWritesVerifiableReport(t *testing.T) {
	t.Chdir(t.TempDir())
	fork, homes := forktest.New(testnet.Config{UseRealBLS: true}, forktest.Scenarios["across set changes"]), []string{"first", "second"}
	for index, side := range fork.Sides {
		testnet.Must(vfs.Clone(fork.FS, vfs.Default, side.Directory, nodecmd.GetStoreDirectory(homes[index])))
	}
	genesisPath := filepath.Join(homes[0], home.GenesisFile)
	testnet.Must(0, app.WriteGenesis(genesisPath, fork.Genesis))
	var output bytes.Buffer
	a := &app.App{Printer: app.Printer{Stdout: &output, Stderr: io.Discard}}
	for _, a.IsJSON = range []bool{false, true} {
		output.Reset()
		command := nodecmd.NewAuditCommand(a)
		command.SetContext(t.Context())
		if err := command.RunE(command, homes); err == nil || app.GetExitCode(err) != app.ExitFailure || !strings.Contains(err.Error(), "validators [1 2]") {
			t.Fatalf("error is %v, expected the offenders 1 and 2", err)
		}
	}
	if !bytes.Equal(output.Bytes(), testnet.Must(os.ReadFile(nodecmd.DefaultForkReportPath))) {
		t.Errorf("the JSON output differs from %s", nodecmd.DefaultForkReportPath)
	}
	a.GenesisPath = genesisPath
	command := proofcmd.NewVerifyCommand(a)
	if err := command.RunE(command, []string{nodecmd.DefaultForkReportPath}); err != nil {
		t.Error(err)
	}
}

func FuzzTransactionDocumentShowsSignedContent(f *testing.F) {
	network := testnet.New(testnet.Config{Stakes: []uint64{1000_00, 1000_00}})
	var seed bytes.Buffer
	testnet.Must(0, app.EncodeJSON(&seed, testnet.Must(submit.NewTransactionDocument(network.Genesis, network.SignTransfer(0, 1, "a", 5, 1)))))
	f.Add(seed.Bytes())
	f.Add(bytes.Replace(seed.Bytes(), []byte(`"0.05"`), []byte(`"0.01"`), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		document, err := submit.ParseTransactionDocument(data)
		if err != nil || document.CheckContent(network.Genesis) != nil {
			return
		}
		if signed := testnet.Must(submit.NewTransactionDocument(network.Genesis, document.Signed)); !reflect.DeepEqual(document.Transfers, signed.Transfers) {
			t.Fatalf("the document shows %+v, but %+v is signed", document.Transfers, signed.Transfers)
		}
	})
}
