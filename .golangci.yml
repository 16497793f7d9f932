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
          files: ["**/internal/apierror/**", "**/internal/format/**", "**/internal/platform/**", "**/internal/cluster/**", "**/internal/executor/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/storage
        below-executor:
          files: ["**/internal/apierror/**", "**/internal/format/**", "**/internal/platform/**", "**/internal/cluster/**", "**/internal/storage/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/executor
        below-tools:
          files: ["**/internal/apierror/**", "**/internal/format/**", "**/internal/platform/**", "**/internal/cluster/**", "**/internal/storage/**", "**/internal/executor/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/admin
            - pkg: github.com/quillfern/snapws/internal/dev
            - pkg: github.com/quillfern/snapws/internal/cli
        below-cli:
          files: ["**/internal/admin/**", "**/internal/dev/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/cli
        admin:
          files: ["**/internal/admin/**", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/dev
        client:
          files: ["**/client/*.go", "!$test"]
          deny:
            - pkg: github.com/quillfern/snapws/internal/admin
            - pkg: github.com/quillfern/snapws/internal/cli
            - pkg: github.com/quillfern/snapws/internal/cluster
            - pkg: github.com/quillfern/snapws/internal/dev
            - pkg: github.com/quillfern/snapws/internal/executor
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
