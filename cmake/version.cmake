# Writes `header` with the `release` and a digest of the program's files under `source`. That tells
# builds apart with no help from git, and an edit that was never committed counts too.
file(GLOB_RECURSE files RELATIVE ${source} ${source}/src/* ${source}/include/*)
foreach(name ${files})
    file(SHA1 ${source}/${name} digest)
    string(APPEND digests "${name} ${digest}\n")
endforeach()
string(SHA1 digest "${digests}")
string(SUBSTRING ${digest} 0 12 digest)
file(CONFIGURE OUTPUT ${header} CONTENT "#define HEADROOM_VERSION \"${release}+${digest}\"\n")
