name: reweave
description: Recovers corrupted LoRaWAN meter packets
recommends: [ca-certificates]
version: ${VERSION}
version_schema: none
arch: ${ARCHITECTURE}
section: net
maintainer: Reweave <reweave@fernmoor.example>
depends: [adduser]
scripts:
  postinstall: deploy/packages/postinstall.sh
contents:
  - {src: "${FILES}/reweave", dst: /usr/bin/reweave, expand: true}
  - {src: "${FILES}/systemd/*", dst: /lib/systemd/system/, expand: true, file_info: {mode: 0644}}
  - {dst: /etc/reweave, type: dir}
  - {src: "${FILES}/*.md", dst: /usr/share/doc/reweave/, expand: true}
  - {src: "${FILES}/docs", dst: /usr/share/doc/reweave/docs, type: tree, expand: true}
  - {src: "${FILES}/prometheus", dst: /usr/share/reweave/prometheus, type: tree, expand: true}
  - {src: "${FILES}/example", dst: /usr/share/reweave/example, type: tree, expand: true}
