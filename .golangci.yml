version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, depguard, errorlint, misspell, unconvert]
  settings:
    # An area of internal/ imports only itself and the areas of lower levels, which docs/internals/architecture.md lists.
    # Tests may import any package.
    depguard:
      rules:
        api:
          list-mode: lax
          files: ["**/internal/api/**", "!$test"]
          deny: &internal [{pkg: github.com/tervola/quorate/internal, desc: it is not on a lower level}]
          allow: [&api github.com/tervola/quorate/internal/api]
        base:
          list-mode: lax
          files: ["**/internal/base/**", "!$test"]
          deny: *internal
          allow: [*api, &base github.com/tervola/quorate/internal/base]
        scope:
          list-mode: lax
          files: ["**/internal/scope/**", "!$test"]
          deny: *internal
          allow: [*api, *base, &scope github.com/tervola/quorate/internal/scope]
        host:
          list-mode: lax
          files: ["**/internal/host/**", "!$test"]
          deny: *internal
          allow: [*api, *base, &host github.com/tervola/quorate/internal/host]
        flow:
          list-mode: lax
          files: ["**/internal/flow/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, &flow github.com/tervola/quorate/internal/flow]
        metadata:
          list-mode: lax
          files: ["**/internal/metadata/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, &metadata github.com/tervola/quorate/internal/metadata]
        codec:
          list-mode: lax
          files: ["**/internal/codec/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, &codec github.com/tervola/quorate/internal/codec]
        storage:
          list-mode: lax
          files: ["**/internal/storage/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec,
            &storage github.com/tervola/quorate/internal/storage]
        transport:
          list-mode: lax
          files: ["**/internal/transport/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec,
            &transport github.com/tervola/quorate/internal/transport]
        control:
          list-mode: lax
          files: ["**/internal/control/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport,
            &control github.com/tervola/quorate/internal/control]
        engine:
          list-mode: lax
          files: ["**/internal/engine/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport,
            &engine github.com/tervola/quorate/internal/engine]
        gateway:
          list-mode: lax
          files: ["**/internal/gateway/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport,
            &gateway github.com/tervola/quorate/internal/gateway]
        frontend:
          list-mode: lax
          files: ["**/internal/frontend/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport, *control, *engine, *gateway,
            &frontend github.com/tervola/quorate/internal/frontend]
        # The layers inside frontend are described in its package comment.
        frontend-service:
          files: ["**/internal/frontend/service/**", "**/internal/frontend/httpapi/**", "!$test"]
          deny:
            - &respserver {pkg: github.com/tervola/quorate/internal/frontend/respserver, desc: it is not on a lower layer}
            - &linkserver {pkg: github.com/tervola/quorate/internal/frontend/linkserver, desc: it is not on a lower layer}
            - &nodebackend {pkg: github.com/tervola/quorate/internal/frontend/nodebackend, desc: this package must also run in a router}
        frontend-nodebackend:
          files: ["**/internal/frontend/nodebackend/**", "!$test"]
          deny: [*respserver, *linkserver]
        frontend-respserver:
          files: ["**/internal/frontend/respserver/*.go", "**/internal/router/**", "!$test"]
          deny: [*nodebackend]
        node:
          list-mode: lax
          files: ["**/internal/node/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport, *control, *engine, *gateway, *frontend,
            &node github.com/tervola/quorate/internal/node]
        router:
          list-mode: lax
          files: ["**/internal/router/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport, *control, *engine, *gateway, *frontend,
            &router github.com/tervola/quorate/internal/router]
        devtools:
          list-mode: lax
          files: ["**/internal/devtools/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport, *control, *engine, *gateway, *frontend, *node, *router,
            &devtools github.com/tervola/quorate/internal/devtools]
        cli:
          list-mode: lax
          files: ["**/internal/cli/**", "!$test"]
          deny: *internal
          allow: [*api, *base, *scope, *host, *flow, *metadata, *codec, *storage, *transport, *control, *engine, *gateway, *frontend, *node, *router, *devtools,
            &cli github.com/tervola/quorate/internal/cli]
        server-binary:
          files: ["**/cmd/quorate/*.go"]
          deny: [{pkg: github.com/tervola/quorate/internal/verify, desc: the checkers belong to quorate-verify}]
        raft:
          files: ["!**/internal/control/**"]
          deny: [{pkg: go.etcd.io/raft, desc: only package control uses Raft}]
        pebble:
          files: ["!**/internal/storage/**", "!$test"]
          deny: [{pkg: github.com/cockroachdb/pebble/v2$, desc: only the storage area opens the database}]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
