#include "broker/rows.h"

namespace headroom::broker {
namespace {

// New changes queue behind such a slice.
constexpr std::size_t slice_rows_max = 2048;
constexpr std::size_t slice_bytes_max = 64 << 10;

}  // namespace

bool Rows::apply(Bytes changes) {
    auto last = tables_.end();
    for (Changes::Head head; wire::take(changes, head);) {
        if (last == tables_.end() || last->first != head.table) {
            last = tables_.try_emplace(head.table).first;
        }
        Table& table = last->second;
        if (head.size == Changes::erases_below) {
            for (auto row = table.begin(); row != table.end() && row->first < head.key;) {
                row = erase(table, row);
            }
        } else if (head.size == Changes::erases) {
            const bool is_first = !table.empty() && table.begin()->first == head.key;
            const auto row = is_first ? table.begin() : table.find(head.key);
            if (row != table.end()) erase(table, row);
        } else if (head.size <= changes.size()) {
            Row& row = table.try_emplace(table.end(), head.key)->second;
            bytes_ += head.size - row.bytes.size();
            row.bytes.assign(changes.begin(), changes.begin() + head.size);
            row.round = round_;
            changes = changes.subspan(head.size);
        } else {
            return false;
        }
    }
    return changes.empty();
}

Rows::Table::iterator Rows::erase(Table& table, Table::iterator row) {
    bytes_ -= row->second.bytes.size();
    return table.erase(row);
}

const Rows::Table& Rows::table(TableId id) const {
    static const Table none;
    const auto found = tables_.find(id);
    return found == tables_.end() ? none : found->second;
}

Bytes Rows::row(TableId id, std::uint64_t key) const {
    const Table& rows = table(id);
    const auto found = rows.find(key);
    return found == rows.end() ? Bytes{} : found->second.bytes;
}

void Rows::erase_all(Changes& changes) const {
    for (const TableId id : table_ids()) changes.erase_table(id);
}

std::vector<TableId> Rows::table_ids() const {
    std::vector<TableId> ids;
    ids.reserve(tables_.size());
    for (const auto& [id, table] : tables_) ids.push_back(id);
    return ids;
}

void Rows::begin_round() {
    ++round_;
    next_ = {};
    std::erase_if(tables_, [](const auto& each) { return each.second.empty(); });
}

bool Rows::continue_round(Changes& changes) {
    std::size_t count = 0;
    for (auto table = tables_.lower_bound(next_.first); table != tables_.end(); ++table) {
        const auto& [id, rows] = *table;
        for (auto row = rows.lower_bound(id == next_.first ? next_.second : 0); row != rows.end();
             ++row) {
            if (++count > slice_rows_max || changes.bytes().size() >= slice_bytes_max) {
                next_ = {id, row->first};
                return false;
            }
            if (row->second.round != round_) changes.put_bytes(id, row->first, row->second.bytes);
        }
    }
    return true;
}

}  // namespace headroom::broker
