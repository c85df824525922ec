# Generates src/generated from the repository's proto/, whenever the package is built.
version: v2
clean: true
inputs:
  - directory: ../../proto
    paths:
      - ../../proto/tallydb/v1/changes.proto
      - ../../proto/tallydb/v1/ledger.proto
      - ../../proto/tallydb/v1/stream.proto
plugins:
  - local: protoc-gen-ts_proto
    out: src/generated
    opt:
      - forceLong=bigint
      - outputServices=false
      - outputJsonMethods=false
      - outputPartialMethods=false
      - useOptionals=messages
      - importSuffix=.js
