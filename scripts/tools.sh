# shellcheck shell=bash
# Functions that install what the tests and linters need. Source this from the repository root.

readonly tools_directory=$PWD/.tools
# As root, the tests run PostgreSQL as the user nobody, which may be unable to read the checkout.
readonly conda_directory=${TMPDIR:-/tmp}/ordex-tools-$EUID

# A download can fail for reasons outside the repository. Checks and tests are never retried.
retry_download() {
	local delay_seconds
	for delay_seconds in 5 20; do
		"$@" && return
		echo "failed, retrying in $delay_seconds s: $*" >&2
		sleep "$delay_seconds"
	done
	"$@"
}

install_debian_packages() {
	local sudo=()
	[[ $EUID -eq 0 ]] || sudo=(sudo)
	retry_download "${sudo[@]}" apt-get update -qq
	retry_download "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$@"
}

# install_conda_package NAME VERSION PROGRAM puts the package's programs on PATH, or fails without micromamba.
install_conda_package() {
	local prefix=$conda_directory/$1-$2
	if [[ ! -x $prefix/bin/$3 ]]; then
		command -v micromamba >/dev/null || return
		retry_download micromamba create -q -y -p "$prefix" -c conda-forge "$1=$2" || return
	fi
	export PATH=$prefix/bin:$PATH
}

# The reference for results.
install_postgres() {
	if [[ -z ${ORDEX_POSTGRES_BIN:-} ]]; then
		if install_conda_package postgresql 18 postgres; then
			ORDEX_POSTGRES_BIN=$(dirname "$(command -v postgres)")
		else
			compgen -G '/usr/lib/postgresql/*/bin/postgres' >/dev/null || install_debian_packages postgresql
			ORDEX_POSTGRES_BIN=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
		fi
	fi
	export ORDEX_POSTGRES_BIN
	"$ORDEX_POSTGRES_BIN/postgres" --version
}

# require_conda_program NAME VERSION PROGRAM also accepts a program that is on PATH.
require_conda_program() {
	install_conda_package "$@" || command -v "$3" >/dev/null || {
		echo "The tests need $3 on PATH, or micromamba to install it from conda-forge." >&2
		return 1
	}
}

install_s3_server() { require_conda_program minio-server 2025.01.20 minio; }

install_prometheus() { require_conda_program prometheus 2.34 prometheus; }

# The drivers and the balancer with which the gateway is tested.
install_clients() {
	local packages=()
	export PATH=$PATH:/usr/sbin
	/usr/bin/python3 -c 'import psycopg' 2>/dev/null || packages+=(python3-psycopg)
	[[ -e /usr/share/java/postgresql.jar ]] || packages+=(libpostgresql-jdbc-java)
	command -v javap >/dev/null || packages+=(default-jdk-headless)
	command -v npm >/dev/null || packages+=(nodejs npm)
	command -v haproxy >/dev/null || packages+=(haproxy)
	((${#packages[@]} == 0)) || install_debian_packages "${packages[@]}"
	[[ -d $tools_directory/node/node_modules/pg-cursor ]] ||
		retry_download npm install --no-save --no-audit --no-fund --prefix "$tools_directory/node" pg@8.23.1 pg-cursor@2.22.1
}

# The application stacks of internal/testing/frameworks. Each installation is named after a checksum of
# its list of packages, so a changed list is installed afresh.
install_stacks() {
	local lists=internal/testing/frameworks/testdata prefix
	prefix=$conda_directory/stacks-$(cksum <"$lists/conda-packages.txt" | cut -d ' ' -f 1)
	if [[ ! -e $prefix/installed ]]; then
		retry_download micromamba create -q -y -p "$prefix" -c conda-forge --file "$lists/conda-packages.txt"
		touch "$prefix/installed"
	fi
	ln -sfn "${prefix##*/}" "$conda_directory/stacks"
	install_node_packages node javascript
	install_node_packages vendure shops/vendure
	/usr/bin/ruby -r active_record -r pg -e '' 2>/dev/null || install_debian_packages ruby ruby-activerecord ruby-pg
}

# install_node_packages NAME DIRECTORY installs the package.json of a directory of the stacks' testdata.
install_node_packages() {
	local list=internal/testing/frameworks/testdata/$2/package.json prefix
	prefix=$conda_directory/$1-$(cksum <"$list" | cut -d ' ' -f 1)
	if [[ ! -e $prefix/installed ]]; then
		install -D -m 644 -t "$prefix" "$list"
		PATH=$conda_directory/stacks/bin:$PATH retry_download npm install --ignore-scripts --no-audit --no-fund --prefix "$prefix"
		touch "$prefix/installed"
	fi
	ln -sfn "${prefix##*/}" "$conda_directory/$1"
}

install_linter() {
	local version=2.15.0
	export PATH=$tools_directory/bin:$PATH
	if [[ $(golangci-lint version --short 2>/dev/null) != *"$version" ]]; then
		GOBIN=$tools_directory/bin retry_download go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$version"
	fi
}
