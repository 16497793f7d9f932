version: v2
clean: true
inputs:
  - directory: ../..
    paths:
      - ../../proto/executor.proto
plugins:
  - local: protoc-gen-es
    out: src/generated
    include_imports: true
    opt: [target=ts, import_extension=js]
