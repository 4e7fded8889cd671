// How fast one core turns gateways' entries into packs: marks, compression and checksums.
#include <fmt/core.h>

#include <ctime>
#include <random>

#include "archive/archiver.h"
#include "archive/pack.h"
#include "records/codec.h"

namespace headroom {
namespace {

constexpr Incarnation incarnation{0x0000'f019'719a'1afc};
constexpr std::uint64_t orders = 4'000'000;
constexpr std::uint64_t orders_per_entry = 32;

// Each order is followed by the end of an earlier one, most often a recent one.
std::vector<Buffer> make_entries() {
    std::mt19937_64 random(orders);
    std::lognormal_distribution<double> age(8, 2);
    std::vector<Buffer> entries;
    records::EntryWriter writer;
    for (std::uint64_t serial = 1; serial <= orders; ++serial) {
        if (serial % orders_per_entry == 1) writer.begin(incarnation);
        const Money unit_charge{static_cast<std::int64_t>(random() % 30'000'000)};
        const auto quantity = static_cast<Quantity>(1 + random() % 500);
        writer.add({.token = {incarnation, serial, unit_charge},
                    .sequence = serial,
                    .account = static_cast<AccountId>(random() % 12'000),
                    .instrument = static_cast<InstrumentId>(random() % 20'000),
                    .quantity = quantity,
                    .price = {static_cast<std::int64_t>(random() % 20'000) * 10'000},
                    .charge = {unit_charge.micros * quantity},
                    .wall_us = static_cast<std::int64_t>(serial * 30)});
        const auto older = serial - std::min(serial - 1, static_cast<std::uint64_t>(age(random)));
        writer.add({.kind = records::Kind::report,
                    .report = ReportKind::cancelled,
                    .token = {incarnation, older}});
        if (serial % orders_per_entry != 0) continue;
        const Bytes entry = writer.finish(serial);
        entries.emplace_back(entry.begin(), entry.end());
    }
    return entries;
}

void measure() {
    const std::vector<Buffer> entries = make_entries();
    const archive::ArchiverSizes sizes;
    const journal::JournalId journal = journal::journal_of(incarnation);
    archive::Draft draft;
    archive::PackWriter pack(0);
    double read = 0;
    double written = 0;
    journal::Index index = 0;
    const std::clock_t began = std::clock();
    for (const Buffer& entry : entries) {
        read += static_cast<double>(sizeof(journal::RecordHeader) + entry.size());
        if (!draft.add(journal, {1, ++index}, entry)) return;
        const bool is_last = index == entries.size();
        if (is_last || draft.size() >= sizes.block_bytes) pack.add(journal, draft);
        if (is_last || pack.bytes().size() >= sizes.pack_bytes) {
            written += static_cast<double>(pack.finish(/*cluster=*/1).size());
        }
    }
    const double seconds = static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
    fmt::print(
        "{:.1f} million orders a second, {:.0f} MB/s as keepers store them, packed to {:.0f}%\n",
        orders / seconds / 1e6, read / seconds / 1e6, 100 * written / read);
}

}  // namespace
}  // namespace headroom

int main() { headroom::measure(); }
