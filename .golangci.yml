version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - errorlint
    - forbidigo
    - misspell
    - nilerr
    - unconvert
  settings:
    forbidigo:
      forbid:
        - pattern: ^promauto\.New
          msg: use metrics.Factory, which keeps registration out of the start of every command
  exclusions:
    generated: strict
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
