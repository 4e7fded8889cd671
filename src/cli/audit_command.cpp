#include <CLI/CLI.hpp>
#include <fstream>

#include "audit/audit.h"
#include "base/parse.h"
#include "cli/command.h"
#include "history/cut.h"

namespace headroom::cli {
namespace {

constexpr int promise_broken = 3;

struct AuditArguments {
    std::string folder;
    std::string report;
    std::string csv_folder;
    std::string cut_folder;
    std::string share = "0/1";
    unsigned threads = 0;
    double tick_step = 0;
};

Result<audit::Options> options_of(const AuditArguments& arguments) {
    const std::string_view share = arguments.share;
    const std::size_t slash = share.find('/');
    const auto index = parse_number<std::uint32_t>(share.substr(0, slash));
    const auto count = parse_number<std::uint32_t>(share.substr(slash + 1));
    if (index && count && *index < *count) {
        audit::Options options{.threads = arguments.threads};
        options.share_index = *index;
        options.share_count = *count;
        return options;
    }
    return failure("--accounts-modulo takes K/N with K below N, such as 0/16");
}

Result<int> run_cut(const AuditArguments& arguments, const audit::Options& options) {
    const history::Cut what{options.share_index, options.share_count, arguments.tick_step};
    return history::cut(arguments.folder, arguments.cut_folder, what).map([&](std::uint64_t bytes) {
        fmt::print("wrote {} bytes to {}\n", bytes, arguments.cut_folder);
        return 0;
    });
}

Result<int> run_audit(const AuditArguments& arguments) {
    const auto options = options_of(arguments);
    if (!options) return tl::unexpected(options.error());
    if (!arguments.cut_folder.empty()) return run_cut(arguments, *options);

    const auto history = history::load(arguments.folder);
    if (!history) return tl::unexpected(history.error());
    const auto findings = audit::audit(*history, *options);
    if (!findings) return tl::unexpected(findings.error());
    fmt::print("{}", audit::summary(*history, *findings));
    if (!arguments.report.empty()) {
        std::ofstream out(arguments.report);
        out << audit::report_json(*history, *findings) << std::flush;
        if (!out) return failure("can't write {}", arguments.report);
    }
    if (!arguments.csv_folder.empty()) {
        const auto exported = audit::export_csv(*history, arguments.csv_folder);
        if (!exported) return tl::unexpected(exported.error());
    }
    return findings->clean() ? 0 : promise_broken;
}

}  // namespace

void add_audit_command(Commands& commands) {
    auto arguments = std::make_shared<AuditArguments>();
    CLI::App& command = commands.add("audit", "Check a recorded history against the promises",
                                     [=] { return run_audit(*arguments); });
    command.add_option("folder", arguments->folder, "A history, from bench --history")->required();
    auto* report = command.add_option("--report", arguments->report, "Write the JSON report here");
    auto* csv = command.add_option("--export-csv", arguments->csv_folder,
                                   "Write the history as CSV files into this folder");
    command.add_option("--accounts-modulo", arguments->share,
                       "K/N: only the accounts whose id leaves K when divided by N");
    command.add_option("--threads", arguments->threads, "Default: one for each core")
        ->check(CLI::Range(1, 1024));
    auto* cut = command.add_option("--cut-to", arguments->cut_folder,
                                   "Don't audit: write those accounts' history here, compressed");
    cut->excludes(report)->excludes(csv);
    command
        .add_option("--tick-step", arguments->tick_step,
                    "When cutting, drop ticks that move a price by less than this fraction")
        ->check(CLI::Range(0.0, 0.01))
        ->needs(cut);
}

}  // namespace headroom::cli
