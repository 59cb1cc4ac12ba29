version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - errorlint
    - forbidigo
    - misspell
    - unconvert
    - usetesting
  settings:
    forbidigo:
      forbid:
        - pattern: ^any$
          msg: use a concrete type
  exclusions:
    generated: lax
    rules:
      # An unconstrained type parameter is not a dynamically typed value.
      - linters: [forbidigo]
        source: '\[.*\w any[],]'
    presets:
      - std-error-handling
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
