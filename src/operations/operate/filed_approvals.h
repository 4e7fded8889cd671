// The rows that an archive's folder has of approvals which the cluster has deleted. An order may
// outlive its approval's record, and its later rows must still say whose it is.
#pragma once

#include <set>

#include "operate/archive_folder.h"
#include "operate/table.h"
#include "records/codec.h"

namespace headroom::operate {

class FiledApprovals {
public:
    struct Row {
        std::map<std::string_view, std::string> fields;  // By column.

        csv::Writer& write(csv::Writer& out, const Header& columns) const;
    };

    void want(const Token& token) { wanted_[token.incarnation].insert(token.serial); }
    // It reads each incarnation's files, the newest first, until it has them all.
    Result<> search(const ArchiveFolder& folder, const Header& header);
    [[nodiscard]] const Row* find(const Token& token) const;

private:
    std::map<Incarnation, std::set<std::uint64_t>> wanted_;
    std::map<std::pair<Incarnation, std::uint64_t>, Row> rows_;
};

}  // namespace headroom::operate
