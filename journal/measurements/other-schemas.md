# Each query on the other schemas

CPU µs per query at 74b0f3d, as the median and range of three runs. [The manual](../../docs/other-schemas.md) has the method.
"Too slow" marks a run in which no query ended.

| Query | Ordex | PostgreSQL | Ratio |
| --- | --- | --- | --: |
| tracker: account by email | 84.8 (50.4–86) | 34.5 (28.1–48.3) | 2.46 |
| tracker: handle prefix | 162 (125–177) | 126 (96–128) | 1.29 |
| tracker: issue with its people | 240 (240–257) | 270 (249–281) | 0.89 |
| tracker: issue list | 1,110 (936–1,110) | 13,000 (12,200–13,800) | 0.09 |
| tracker: comment thread | 294 (255–309) | 562 (478–589) | 0.52 |
| tracker: issues with a label | 2,370 (2,310–2,790) | 8,830 (8,060–9,630) | 0.27 |
| tracker: labels of a page | 398 (366–400) | 1,070 (1,040–1,110) | 0.37 |
| tracker: authored or assigned | 529 (519–566) | 1,700 (1,670–1,970) | 0.31 |
| tracker: issues without comments | 1,500 (1,440–1,580) | 8,330 (7,900–11,600) | 0.18 |
| tracker: first issues by title | 1,960 (1,830–1,970) | 7,610 (7,010–8,250) | 0.26 |
| tracker: feed of several projects | 382 (336–408) | Too slow | |
| tracker: counts by state | 219 (212–250) | 273 (236–285) | 0.80 |
| telemetry: latest readings | 104 (95.8–114) | 2,820 (2,710–2,900) | 0.04 |
| telemetry: first and last time | 51.6 (51.2–82) | 261 (175–295) | 0.20 |
| telemetry: totals of a day | 122 (79.9–143) | 4,820 (3,730–4,820) | 0.03 |
| telemetry: hourly maximum | 417 (394–418) | 25,700 (22,400–26,100) | 0.02 |
| telemetry: latest of each device | 145 (139–147) | 978 (916–984) | 0.15 |
| telemetry: recent faults | 214 (200–224) | 274 (238–282) | 0.78 |
| telemetry: hottest of a site | 1,310 (1,270–1,540) | 30,400 (29,400–38,600) | 0.04 |
| telemetry: energy of a site | 4,660 (4,360–5,170) | 33,600 (31,800–44,500) | 0.14 |
| telemetry: count of all rows | 64,400 (60,000–64,900) | 288,000 (260,000–305,000) | 0.22 |
| listings: listing by key | 107 (91.4–111) | 140 (119–147) | 0.76 |
| listings: listing by reference | 191 (189–199) | 202 (199–218) | 0.94 |
| listings: page of whole rows | 547 (507–554) | 1,320 (1,070–1,330) | 0.41 |
| listings: selective search | 7,440 (6,780–9,930) | 12,500 (12,000–14,100) | 0.60 |
| listings: page by offset | 377 (332–415) | 8,170 (7,340–8,520) | 0.05 |
| listings: changes since | 1,840 (1,680–1,850) | 4,620 (4,540–4,670) | 0.40 |
| listings: agent summary | 122 (120–135) | 94.8 (90–101) | 1.28 |
| listings: city summary | 13,600 (13,000–59,600) | Too slow | |
| listings: search without an index | 75,000 (66,800–91,000) | Too slow | |
| messaging: latest messages | 1,110 (1,100–1,140) | 3,860 (3,370–4,670) | 0.29 |
| messaging: older messages with quotes | 629 (563–638) | 2,460 (2,330–2,490) | 0.26 |
| messaging: page by ID | 704 (668–707) | 12,200 (10,400–14,500) | 0.06 |
| messaging: inbox with previews | 351 (325–377) | 786 (692–926) | 0.45 |
| messaging: unread counts | 1,080 (1,030–1,100) | Too slow | |
| messaging: message count | 455 (395–503) | 376 (317–402) | 1.21 |
| messaging: messages of one sender | 629 (570–683) | 735 (683–841) | 0.86 |
| messaging: reactions of a page | 345 (314–347) | 3,690 (3,580–3,710) | 0.09 |
| messaging: timeline of a user | 221 (179–231) | 166,000 (125,000–191,000) | 0.00 |
| messaging: shared conversations | 122 (121–124) | 401 (384–423) | 0.30 |
| messaging: members by activity | 162 (146–169) | 124 (114–132) | 1.31 |
| messaging: messages with replies | 405 (383–500) | 2,770 (2,750–3,150) | 0.15 |
| messaging: users of a country | 1,230 (1,110–1,440) | 397 (327–402) | 3.11 |
| messaging: busiest conversations | 110,000 (96,000–113,000) | 288,000 (285,000–348,000) | 0.38 |
| helpdesk: page by offset | 338 (328–351) | 3,890 (3,210–3,920) | 0.09 |
| helpdesk: tenant by name | 178 (175–185) | 2,780 (2,600–3,040) | 0.06 |
| helpdesk: tickets of a requester | 247 (245–257) | 382 (355–395) | 0.65 |
| helpdesk: closed by an agent | 663 (645–665) | 4,050 (3,310–4,050) | 0.16 |
| helpdesk: escalated of a tenant | 1,080 (1,060–1,100) | 1,130 (1,120–1,260) | 0.96 |
| helpdesk: newest escalated | 1,390 (1,380–1,640) | 1,170 (980–1,200) | 1.18 |
| helpdesk: newest closed | 161 (151–163) | 101 (93–118) | 1.60 |
| helpdesk: newest of a status | 1,050 (1,020–1,180) | 3,350 (3,060–3,540) | 0.31 |
| helpdesk: unassigned queue | 3,340 (3,270–3,580) | 1,610 (1,610–1,860) | 2.07 |
| helpdesk: tickets with a tag | 1,870 (1,790–2,320) | 1,500 (1,450–1,550) | 1.25 |
| helpdesk: page with tags | 380 (326–402) | 478 (460–482) | 0.79 |
| helpdesk: newest of a tier | 232 (199–245) | 670 (643–678) | 0.35 |
| helpdesk: workload of agents | 6,600 (5,860–6,760) | 20,800 (20,600–21,800) | 0.32 |
| helpdesk: tickets of a week | 4,990 (4,720–5,210) | 6,320 (6,250–6,570) | 0.79 |
| helpdesk: totals by status | 126,000 (122,000–129,000) | 780,000 (461,000–847,000) | 0.16 |
| helpdesk: totals by tier | 122,000 (114,000–127,000) | 479,000 (477,000–527,000) | 0.25 |
| documents: document by key | 121 (120–121) | 229 (205–248) | 0.53 |
| documents: document with its workspace | 151 (112–161) | 239 (170–255) | 0.63 |
| documents: newest documents | 790 (778–833) | 2,210 (1,900–2,530) | 0.36 |
| documents: documents after a key | 263 (209–265) | 6,750 (5,910–7,020) | 0.04 |
| documents: attachment | 4,020 (3,960–4,110) | 12,600 (12,400–14,300) | 0.32 |
| documents: attachment name | 65.9 (55–68.5) | 38.5 (36.8–44.6) | 1.71 |
