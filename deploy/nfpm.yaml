# The Debian package. tools/release sets the variables.
name: quorate
arch: ${GOARCH}
version: ${VERSION}
section: database
maintainer: The Quorate authors
description: Leader-replicated database with a commit scope for each transaction
homepage: https://github.com/tervola/quorate
license: Apache-2.0
depends: [passwd]
scripts:
  postinstall: deploy/postinstall.sh
contents:
  - {src: "${BINARY}", dst: /usr/bin/quorate, expand: true, file_info: {mode: 0755}}
  - {src: deploy/*.service, dst: /usr/lib/systemd/system/, file_info: {mode: 0644}}
  - {src: deploy/cluster.toml, dst: /usr/share/quorate/cluster.toml, file_info: {mode: 0644}}
  - {src: deploy/alerts.yml, dst: /usr/share/quorate/alerts.yml, file_info: {mode: 0644}}
  - {src: deploy/haproxy.cfg, dst: /usr/share/quorate/haproxy.cfg, file_info: {mode: 0644}}
  - {src: LICENSE, dst: /usr/share/doc/quorate/copyright, file_info: {mode: 0644}}
  - {dst: /etc/quorate, type: dir}
