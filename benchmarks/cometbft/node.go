package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
	"github.com/syndtr/goleveldb/leveldb/opt"
)

func deriveNodeKey(purpose string, index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "%s %d", purpose, index))
}

func getSocketPath(directory string, index int) string {
	return filepath.Join(directory, fmt.Sprintf("%d.sock", index))
}

func buildGenesis(validatorCount int) (*types.GenesisDoc, error) {
	genesis := &types.GenesisDoc{ChainID: "benchmark", GenesisTime: time.Unix(1_700_000_000, 0).UTC(), ConsensusParams: types.DefaultConsensusParams()}
	genesis.ConsensusParams.Block.MaxBytes = 64 << 20
	for index := range validatorCount {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: deriveNodeKey("vote", index).PubKey(), Power: 1})
	}
	return genesis, genesis.ValidateAndComplete()
}

// buildConfig returns the settings of a star around node 0, in which each validator receives each block part once.
func buildConfig(o options) *config.Config {
	c := config.DefaultConfig().SetRoot(filepath.Join(o.directory, fmt.Sprint(o.nodeIndex)))
	c.RPC.ListenAddress = ""
	c.TxIndex.Indexer = "null"
	c.Storage.DiscardABCIResponses = true

	c.P2P.ListenAddress = fmt.Sprintf("tcp://127.0.0.1:%d", o.basePort+o.nodeIndex)
	if o.nodeIndex > 0 {
		c.P2P.PersistentPeers = fmt.Sprintf("%s@127.0.0.1:%d", p2p.PubKeyToID(deriveNodeKey("transport", 0).PubKey()), o.basePort)
	}
	c.P2P.PexReactor = false
	c.P2P.AddrBookStrict = false
	c.P2P.AllowDuplicateIP = true
	c.P2P.MaxNumInboundPeers = o.validatorCount
	c.P2P.MaxPacketMsgPayloadSize = 64 << 10
	c.P2P.SendRate, c.P2P.RecvRate = 1<<30, 1<<30
	c.P2P.FlushThrottleTimeout = o.flushTimeout

	c.Mempool.Type = config.MempoolTypeApp
	c.Mempool.ReapInterval = o.reapInterval
	// The application rejects repeated IDs itself.
	c.Mempool.SeenCacheSize = 100

	// No round may fail at saturation.
	c.Consensus.TimeoutPropose = 10 * time.Second
	c.Consensus.TimeoutCommit = o.commitTimeout
	c.Consensus.PeerGossipSleepDuration = o.gossipSleep
	return c
}

// runNode runs one validator until its client disconnects.
func runNode(o options) error {
	c := buildConfig(o)
	config.EnsureRoot(c.RootDir)
	var (
		signatureVerifier *verifier
		stateLog          *os.File
		err               error
	)
	if o.isSigned {
		if signatureVerifier, err = newVerifier(); err != nil {
			return err
		}
		if stateLog, err = os.OpenFile(filepath.Join(c.DBDir(), "state.log"), os.O_CREATE|os.O_WRONLY|syscall.O_DSYNC, 0o600); err != nil {
			return err
		}
	}
	openDatabase := func(database *config.DBContext) (dbm.DB, error) {
		if !o.isSigned {
			return dbm.NewMemDB(), nil
		}
		levelOptions := &opt.Options{Compression: opt.NoCompression}
		if database.ID == "blockstore" {
			levelOptions.WriteBuffer = 32 << 20
		}
		return dbm.NewGoLevelDBWithOpts(database.ID, c.DBDir(), levelOptions)
	}
	app := newApplication(newPool(o.nodeIndex == 0, signatureVerifier), stateLog)
	validator, err := node.NewNode(c,
		privval.NewFilePV(deriveNodeKey("vote", o.nodeIndex), c.PrivValidatorKeyFile(), c.PrivValidatorStateFile()),
		&p2p.NodeKey{PrivKey: deriveNodeKey("transport", o.nodeIndex)},
		proxy.NewConnSyncLocalClientCreator(app),
		func() (*types.GenesisDoc, error) { return buildGenesis(o.validatorCount) },
		openDatabase, node.DefaultMetricsProvider(c.Instrumentation),
		log.NewFilter(log.NewTMLogger(os.Stderr), log.AllowError()))
	if err != nil {
		return err
	}
	if err := validator.Start(); err != nil {
		return err
	}
	<-app.ready
	// A node that is still in block sync neither gossips nor votes.
	for validator.ConsensusReactor().WaitSync() {
		time.Sleep(50 * time.Millisecond)
	}
	listener, err := net.Listen("unix", getSocketPath(o.directory, o.nodeIndex))
	if err != nil {
		return err
	}
	connection, err := listener.Accept()
	if err != nil {
		return err
	}
	app.serveClient(connection)
	return nil
}
