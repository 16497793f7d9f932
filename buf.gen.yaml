version: v2
clean: true
plugins:
  - local: protoc-gen-go
    out: proto/pb
    opt: module=github.com/quillfern/snapws/proto/pb
  - local: protoc-gen-connect-go
    out: proto/pb
    opt:
      - module=github.com/quillfern/snapws/proto/pb
      - simple
