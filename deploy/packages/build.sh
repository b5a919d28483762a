#!/usr/bin/env bash
# Builds archives and Debian packages of both programs, and SHA256SUMS.
#
#     deploy/packages/build.sh [DIRECTORY [ARCHITECTURE...]]
#
# The directory is dist by default. Architectures have Debian's names, and all are built by default.
set -euo pipefail
out=$(mkdir -p "${1:-dist}" && cd "${1:-dist}" && pwd)
architectures=("${@:2}")
[ $# -gt 1 ] || architectures=(amd64 arm64 armhf armel mips mipsel)
cd "$(dirname "$0")/../.."

work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
go build -modfile deploy/packages/tools.mod -o "$work" github.com/goreleaser/nfpm/v2/cmd/nfpm
version=$(sed -n 's/^const Number = "\(.*\)"$/\1/p' internal/base/release/release.go)

# unlink_sources turns the manual's links to what is not shipped with it into the paths that those have in the source.
unlink_sources() (
	cd "$1"
	find . -name '*.md' -exec perl -pi -e '
		s{\[([^][]*)\]\(([^):#\s]+)(#[^)]*)?\)}{
			my ($link, $text, $file, $folder) = ($&, $1, $2, $ARGV);
			$folder =~ s|[^/]*$||;
			-e "$folder$file" ? $link : "$text (`" . $file =~ s|^(\.\./)+||r . "` in the source)"
		}ge' {} +
)

# package builds one program for the architecture in $arch and $target.
package() {
	local name=$1_${version}_linux_$arch
	mkdir "$work/$name"
	env "${target[@]}" CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags=-s -o "$work/$name/$1" "./cmd/$1"
	if [ "$1" = reweave ]; then
		cp -r README.md CHANGELOG.md docs "$work/$name"
		unlink_sources "$work/$name"
		cp -r deploy/systemd deploy/prometheus deploy/example "$work/$name"
		rm "$work/$name/systemd/reweave-station.service"
	else
		mkdir "$work/$name/systemd"
		cp deploy/systemd/reweave-station.service "$work/$name/systemd"
	fi
	tar -C "$work" -czf "$out/$name.tar.gz" "$name"
	FILES=$work/$name VERSION=$version ARCHITECTURE=$arch "$work/nfpm" package --config "deploy/packages/$1.yaml" --packager deb --target "$out/$1_${version}_$arch.deb"
}

for arch in "${architectures[@]}"; do
	case $arch in
	amd64 | arm64) target=(GOARCH="$arch") && package reweave ;; # a node's tables need 64 bits
	armhf) target=(GOARCH=arm GOARM=7) ;;
	armel) target=(GOARCH=arm GOARM=5) ;;
	mips) target=(GOARCH=mips GOMIPS=softfloat) ;;
	mipsel) target=(GOARCH=mipsle GOMIPS=softfloat) ;;
	*) echo "$arch is none of amd64, arm64, armhf, armel, mips and mipsel" >&2 && exit 2 ;;
	esac
	package reweave-station
done

cd "$out"
sha256sum reweave*_"$version"_* >SHA256SUMS
