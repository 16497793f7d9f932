# deploy/build-packages runs nfpm in the unpacked tarball, so the sources are relative to that.
name: snapws
arch: ${GOARCH}
version: ${PACKAGE_VERSION}
version_schema: none
section: admin
maintainer: The snapws authors
description: Exact private snapshots of shared workspaces, with conditional commits
homepage: https://github.com/quillfern/snapws
license: Apache-2.0
depends:
  - passwd
contents:
  - { src: snapws, dst: /usr/bin/snapws }
  - { src: systemd/*.service, dst: /lib/systemd/system/ }
  - { src: udev/*.rules, dst: /lib/udev/rules.d/ }
  - { src: config/*.toml, dst: /etc/snapws/, type: config|noreplace }
  - { src: completions/snapws.bash, dst: /usr/share/bash-completion/completions/snapws }
  - { src: completions/snapws.zsh, dst: /usr/share/zsh/vendor-completions/_snapws }
  - { src: completions/snapws.fish, dst: /usr/share/fish/vendor_completions.d/snapws.fish }
  - { src: docs, dst: /usr/share/doc/snapws/docs, type: tree }
  - { src: journal, dst: /usr/share/doc/snapws/journal, type: tree }
  - { src: monitoring, dst: /usr/share/snapws/monitoring, type: tree }
  - { src: "*.md", dst: /usr/share/doc/snapws/ }
  - { src: LICENSE, dst: /usr/share/doc/snapws/copyright }
scripts:
  postinstall: debian/postinst
  preremove: debian/prerm
  postremove: debian/postrm
