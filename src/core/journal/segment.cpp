#include "journal/segment.h"

namespace headroom::journal {

bool SegmentSummary::valid(std::uint32_t log, std::uint32_t number) const {
    const auto is_here = [&](const Run& run) { return run.log == log && run.segment == number; };
    for (std::size_t at = 0; at < rows.size(); ++at) {
        if (at > 0 && rows[at - 1].journal >= rows[at].journal) return false;
        if (!std::ranges::all_of(rows[at].runs, is_here)) return false;
    }
    return std::all_of(states.begin(), states.end(), [&](const auto& entry) {
        const auto same = [&](const Row& row) { return row.journal == entry.first; };
        return entry.second.valid() && std::any_of(rows.begin(), rows.end(), same);
    });
}

std::optional<Run> SegmentImage::note(const RecordHeader& header, Range place) {
    Table& table = tables[header.journal];
    table.bytes += place.size;
    if (header.kind != RecordKind::entry) return std::nullopt;
    const auto slot = static_cast<std::uint32_t>(table.places.size());
    const Run run{{header.epoch, header.index}, 1, log, number, slot};
    table.places.push_back(place);
    table.runs.add(run);
    return run;
}

DiskRequest SegmentImage::write_tables(SegmentSummary& summary) const {
    DiskRequest request{.action = DiskAction::write, .offset = round_up_to_block(bytes.size())};
    for (const auto& [journal, table] : tables) {
        summary.rows.push_back(
            {journal, request.offset + request.data.size(), table.bytes, table.runs.all()});
        wire::put_bytes(request.data, table.places.data(), table.places.size() * sizeof(Range));
    }
    request.data.resize(round_up_to_block(request.data.size()));
    return request;
}

}  // namespace headroom::journal
