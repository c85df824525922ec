# Each target generates a client from ../proto, and runs that language's example with it.
# TALLYDB_ADDRESS is any node's gRPC port. A secure cluster also needs TALLYDB_CA and TALLYDB_TOKEN.
export TALLYDB_ADDRESS ?= 127.0.0.1:7401
PROTO := tallydb/v1/ledger.proto

.PHONY: python python-order go java typescript

python: PROGRAM := pay.py
python-order: PROGRAM := order.py
python python-order: python/.venv/ready
	mkdir -p python/generated
	cd python && .venv/bin/python -m grpc_tools.protoc -I ../../proto $(PROTO) tallydb/v1/keys.proto \
		--python_out=generated --pyi_out=generated --grpc_python_out=generated
	cd python && PYTHONPATH=generated .venv/bin/python $(PROGRAM)

python/.venv/ready: python/requirements.txt
	python3 -m venv python/.venv
	python/.venv/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@

GO_PACKAGE := module=example.com/pay,M$(PROTO)=example.com/pay/generated/tallydb

go: go/bin/protoc-gen-go-grpc
	cd go && PATH=$$PWD/bin:$$PATH protoc -I ../../proto $(PROTO) \
		--go_out=$(GO_PACKAGE):. --go-grpc_out=$(GO_PACKAGE):.
	cd go && go run .

go/bin/protoc-gen-go-grpc:
	GOBIN=$(CURDIR)/go/bin go install google.golang.org/protobuf/cmd/protoc-gen-go@v1.33.0
	GOBIN=$(CURDIR)/go/bin go install google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.3.0

java:
	cd java && mvn --quiet --batch-mode compile exec:exec

typescript: typescript/node_modules/.package-lock.json
	cd typescript && npm run --silent build && npm start --silent

typescript/node_modules/.package-lock.json: typescript/package-lock.json
	cd typescript && npm ci --silent
