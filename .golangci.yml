version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocritic
    - misspell
    - nilerr
    - unconvert
    - wastedassign
  settings:
    depguard:
      # Each layer imports only the layers before it: base, format, ledger, storage, replica, node, payment, gateway, operator, cli, testing.
      # Tests and their fixtures (packages named *test) are exempt.
      rules:
        public:
          files: ["**/types/*.go", "**/apitypes/*.go", "**/verify/*.go", "**/client/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/ledger, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/storage, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/replica, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/node, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/payment, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/gateway, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/operator, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/cli, desc: public packages use only base and format }
            - { pkg: marlowe.example/marrow/internal/testing, desc: public packages use only base and format }
        base:
          files: ["**/internal/base/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/types, desc: the public packages import base }
            - { pkg: marlowe.example/marrow/apitypes, desc: the public packages import base }
            - { pkg: marlowe.example/marrow/verify, desc: the public packages import base }
            - { pkg: marlowe.example/marrow/internal/format, desc: a later layer }
        base-and-format:
          files: ["**/internal/base/**", "**/internal/format/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/ledger, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/storage, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/replica, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/node, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/payment, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/gateway, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/operator, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
            - { pkg: marlowe.example/marrow/client, desc: servers use apitypes }
        ledger:
          files: ["**/internal/ledger/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/storage, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/replica, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/node, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/payment, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/gateway, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/operator, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
            - { pkg: marlowe.example/marrow/client, desc: servers use apitypes }
        storage:
          files: ["**/internal/storage/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/replica, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/node, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/payment, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/gateway, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/operator, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
            - { pkg: marlowe.example/marrow/client, desc: servers use apitypes }
        replica:
          files: ["**/internal/replica/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/node, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/payment, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/gateway, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/operator, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
            - { pkg: marlowe.example/marrow/client, desc: servers use apitypes }
            - { pkg: net, desc: the replica sends through loop.Env }
            - { pkg: syscall, desc: the replica makes no system calls }
        node:
          files: ["**/internal/node/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/payment, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/gateway, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/operator, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
            - { pkg: marlowe.example/marrow/client, desc: servers use apitypes }
        payment:
          files: ["**/internal/payment/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/node, desc: payments reach a node only through the client }
            - { pkg: github.com/spf13, desc: flags belong to cli }
            - { pkg: marlowe.example/marrow/internal/gateway, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/operator, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
        payment-identity:
          files: ["**/internal/payment/identity/**", "!$test"]
          deny:
            - { pkg: os, desc: an ID depends on the payment alone }
            - { pkg: net, desc: an ID depends on the payment alone }
            - { pkg: marlowe.example/marrow/client, desc: an ID depends on the payment alone }
        gateway:
          files: ["**/internal/gateway/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: github.com/spf13, desc: flags belong to cli }
            - { pkg: marlowe.example/marrow/internal/operator, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
        operator:
          files: ["**/internal/operator/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: github.com/spf13, desc: flags belong to cli }
            - { pkg: marlowe.example/marrow/internal/cli, desc: a later layer }
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
        cli:
          files: ["**/internal/cli/**", "!$test", "!**/*test/*.go"]
          deny:
            - { pkg: marlowe.example/marrow/internal/testing, desc: a later layer }
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$|^context\.(WithTimeout|WithDeadline|AfterFunc)
          msg: the replica uses the clock and timers of loop.Env
        - pattern: ^(sync\.WaitGroup|errgroup\.Group)\.(Go|TryGo)$
          msg: the replica runs jobs on the lanes of loop.Env
    gocritic:
      disable-all: true
      enabled-checks: [ruleguard]
      settings:
        ruleguard:
          failOn: all
          rules: "${base-path}/internal/testing/lintrules/rules.go"
  exclusions:
    rules:
      - linters: [forbidigo, gocritic]
        path-except: ^internal/replica/
      - linters: [forbidigo, gocritic]
        path: _test\.go$
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
