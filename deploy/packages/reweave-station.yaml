name: reweave-station
description: Reweave's agent for LoRaWAN gateways
version: ${VERSION}
version_schema: none
arch: ${ARCHITECTURE}
section: net
maintainer: Reweave <reweave@fernmoor.example>
depends: [adduser]
scripts:
  postinstall: deploy/packages/postinstall.sh
contents:
  - {src: "${FILES}/reweave-station", dst: /usr/bin/reweave-station, expand: true}
  - {src: "${FILES}/systemd/*", dst: /lib/systemd/system/, expand: true, file_info: {mode: 0644}}
  - {dst: /etc/reweave, type: dir}
