#include "config/faulty_file.h"

#include <fmt/format.h>

#include <charconv>
#include <sstream>

#include "config/files.h"
#include "config/founding.h"

namespace headroom::config {
namespace {

constexpr std::size_t file_bytes_max = 1 << 20;
constexpr int faults_max = 100;

// Errors begin with "PATH:LINE". Zero if this one doesn't.
std::size_t line_of(std::string_view error, const Path& path) {
    error.remove_prefix(std::min(error.size(), path.native().size() + 1));
    std::size_t line = 0;
    std::from_chars(error.data(), error.data() + error.size(), line);
    return line;
}

bool names_the_cluster(std::string_view line) {
    return std::min(line.find("data_folder"), line.find("secret_file")) < line.find('#');
}

}  // namespace

Result<ClusterFile> load_despite_faults(const Path& path, std::string& warning) {
    auto strict = load(path);
    if (strict) return strict;
    std::istringstream text(read_file(path, file_bytes_max).value_or(""));
    std::vector<std::string> lines;
    for (std::string line; std::getline(text, line);) lines.push_back(line);
    Result<ClusterFile> file = strict;
    for (int faults = 0; !file && faults < faults_max; ++faults) {
        const std::size_t line = line_of(file.error(), path);
        if (line == 0 || line > lines.size() || names_the_cluster(lines[line - 1])) break;
        lines[line - 1].clear();
        file = parse(fmt::format("{}\n", fmt::join(lines, "\n")), path);
    }
    if (!file) return strict;
    if (file->base_port == 0) file->base_port = remembered_base_port(file->data_folder);
    warning = strict.error();
    return file;
}

}  // namespace headroom::config
