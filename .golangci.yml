version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - depguard
    - errorlint
    - forbidigo
    - lll
    - misspell
    - nilerr
    - revive
    - unconvert
  settings:
    depguard:
      rules:
        foundation:
          files: ["**/internal/apierror/**", "**/internal/format/**", "**/internal/platform/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/cluster
            - pkg: github.com/quillfern/snapws/client
        platform:
          files: ["**/internal/platform/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/format
        below-storage:
          files: ["**/internal/apierror/**", "**/internal/format/**", "**/internal/platform/**", "**/internal/cluster/**", "**/internal/executor/**", "**/internal/gateway/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/storage
        below-executor:
          files: ["**/internal/apierror/**", "**/internal/format/**", "**/internal/platform/**", "**/internal/cluster/**", "**/internal/storage/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/executor
        below-tools:
          files: ["**/internal/apierror/**", "**/internal/format/**", "**/internal/platform/**", "**/internal/cluster/**", "**/internal/storage/**", "**/internal/executor/**", "**/internal/access/**", "**/internal/gateway/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/admin
            - pkg: github.com/quillfern/snapws/internal/dev
            - pkg: github.com/quillfern/snapws/internal/cli
            - pkg: github.com/quillfern/snapws/internal/runner
        access:
          files: ["**/internal/access/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/executor
            - pkg: github.com/quillfern/snapws/internal/gateway
            - pkg: github.com/quillfern/snapws/internal/storage
        runner:
          files: ["**/internal/runner/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/admin
            - pkg: github.com/quillfern/snapws/internal/cli
            - pkg: github.com/quillfern/snapws/internal/cluster
            - pkg: github.com/quillfern/snapws/internal/dev
            - pkg: github.com/quillfern/snapws/internal/storage
        changeset-and-merge:
          files: ["**/internal/executor/changeset/**", "**/internal/executor/merge/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/cluster
            - pkg: github.com/quillfern/snapws/internal/executor/mountstore
            - pkg: github.com/quillfern/snapws/internal/executor/writeback
        changeset:
          files: ["**/internal/executor/changeset/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/executor/merge
        merge:
          files: ["**/internal/executor/merge/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/executor/commitfsm
            - pkg: github.com/quillfern/snapws/internal/executor/snapshot
        upload:
          files: ["**/internal/executor/upload/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/executor/changeset
            - pkg: github.com/quillfern/snapws/internal/executor/commitfsm
            - pkg: github.com/quillfern/snapws/internal/executor/merge
            - pkg: github.com/quillfern/snapws/internal/executor/mount
            - pkg: github.com/quillfern/snapws/internal/executor/writeback
        below-cli:
          files: ["**/internal/admin/**", "**/internal/dev/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/cli
        admin:
          files: ["**/internal/admin/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/dev
        commitfsm:
          files: ["**/internal/executor/commitfsm/**", "!$test"]
          list-mode: strict
          allow:
            - bytes$
            - github.com/quillfern/snapws/internal/format
            - cmp$
            - errors$
            - fmt$
            - slices$
            - strings$
            - google.golang.org/protobuf/proto$
            - github.com/quillfern/snapws/internal/apierror$
            - github.com/quillfern/snapws/proto/pb$
        mount:
          files: ["**/internal/executor/mount/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/cluster
            - pkg: github.com/quillfern/snapws/internal/executor
        client:
          files: ["**/client/*.go", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/admin
            - pkg: github.com/quillfern/snapws/internal/cli
            - pkg: github.com/quillfern/snapws/internal/cluster
            - pkg: github.com/quillfern/snapws/internal/dev
            - pkg: github.com/quillfern/snapws/internal/executor
            - pkg: github.com/quillfern/snapws/internal/runner
            - pkg: github.com/quillfern/snapws/internal/storage
    forbidigo:
      forbid:
        - pattern: ^promauto\.New
          msg: use metrics.Factory, which keeps registration out of the start of every command
    lll:
      line-length: 160
    revive:
      rules:
        - name: file-length-limit
          arguments: [{max: 600}]
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
